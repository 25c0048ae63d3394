# Which tokens are valid, and who needs one

**Problem.** The line `x # bob` was a working admin token, and so was a separator line of dashes. A reverse proxy with
nginx's defaults adds no header and rewrites `Host`, so a gateway on loopback served its clients without a token.

| For a bad line | Result |
|---|---|
| Keep the last good file | Rejected: an edit that revokes one token and mistypes another would revoke nothing |
| Refuse the whole file, or refuse to start | Rejected: one typo, copied to every gateway, locks out every officer and Prometheus, and `status` could not name it |
| Judge each line alone (kept) | It needs no state, and a file never grants more than its valid lines. `status` and the log name the line, and `package` refuses it |

A token needs RFC 6750's syntax and 22 characters, which is 128 bits in base64. Length alone passed `------`, so it also needs 8 distinct
characters; 32 random hexadecimal digits have fewer with a probability under 4e-8. No rule can refuse every guessable phrase.
A repeated token is reported, since deleting one of its lines would not revoke it. The messages quote nothing from the file.

No header tells such a proxy from a local program, so with `tls = true` nothing counts as local. A cluster without TLS keeps
anonymous local reads, which the demo and `curl` rely on.

**Tests.** `tests/cluster/test_tokens.py`, `tests/gateway/test_access.py`.
