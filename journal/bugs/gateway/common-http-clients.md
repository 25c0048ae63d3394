# Common HTTP clients lost bodies and alerts

Found by an independent tester (a model). `curl --http2` and Java's `HttpClient` lost their request's body.
Node.js's `eventsource` missed alerts after an early reconnection.

**Cause.** httptools skips the body of a request with `Upgrade`. That package ignores an `id:` without data.

**Fix.** Such a request is parsed again without the header. An `EventSource` gets its position in an event of
type `position`.

**Cost.** A program that sends `Accept: text/event-stream` and parses the stream itself must skip that event.

**Tests.** `test_request_that_offers_an_upgrade_keeps_its_body`,
`test_event_source_gets_its_position_in_an_event_with_data`.
