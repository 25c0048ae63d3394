# A loopback webhook went to the proxy

Found by an independent tester (a model). With `http_proxy` set, the URL and its secret reached the proxy in
clear text. With a SOCKS `all_proxy` nothing was posted or reported. A 2xx with a slow body was retried
forever.

**Cause.** The client took the environment's proxies for every URL, was created outside the error handling,
and read the body.

**Fix.** A loopback URL uses no proxy. A remote one is HTTPS and may tunnel. An unusable proxy is a problem in
`status`. Only the response's head is read.

**Cost.** One connection per batch.

**Tests.** `tests/gateway/test_webhook_requests.py`.
