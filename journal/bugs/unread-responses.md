# A client without a token held 4 MB of kernel memory per connection

**Found by** the independent tester of the backend's interfaces.

**Symptom.** Four connections pipelined `GET /signal` with an `Origin` of 30 kB and read nothing. They held 16.7 MB of unsent responses for the 300 s of the run.

**Cause.** No HTTP server had a write timeout, the limit on unsent bytes started only after the WebSocket upgrade, and the refusal repeated the whole origin.

**Fix.** The client port answers one request per connection, and repeats at most 300 characters of an origin. The admin and peer ports had the same gap, so every port
limits unsent bytes to 64 KiB from the accept on, and ends a response after a minute. A timeout of 5 s would have cut off admin commands, which are retried for 15 s.

**Cost.** Each health check needs a new connection.

**Tests.** `TestClientPortAnswersOneRequestPerConnection` and `TestResponseThatIsNotReadTimesOut`.
