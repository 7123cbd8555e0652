# Two final errors of the gateway arrived as errors to retry forever

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A failed condition on a key of 3,000 bytes closed the connection of a gRPC client that allows 8 KiB of metadata. A JSON request above
24 MiB got a connection reset from a client that reads only after it has sent its body.

**Cause.** An error's message quoted whole keys, and travels in the trailers. The oversized request was answered without reading it, after which `net/http` closes the connection.

**Fix.** A message has at most 1 KiB, and omits its middle. Over HTTP/1, a refusal first discards the body.

**Cost.** A refused HTTP/1 request occupies its connection until its body ends, for at most a minute.

**Tests.** `TestErrorMetadataFitsTheDefaultLimitOfClients` and `TestOversizedRequestGetsItsCodeAfterItIsSent` in `internal/gateway`.
