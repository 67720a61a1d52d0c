# A client of the previous release lacked a subscribed track

**Found by** the independent tester of the recorded histories, once in 16 runs with faults.

**Symptom.** A Go client of a57428b received nothing of one track for 25 s, although the roster showed its subscription.

**Cause.** We first suspected a move. With 60% of the clients on that SDK it showed in four of four runs, one of them without any fault, and only at such clients.
In the runs that recorded it, the client's last call for the track was an unsubscribe (5 of 5). A run in which no moderator withdrew the subscribe grant had no case.
That is the SDK's [own filter](go-local-state.md), which outlasts a restored grant. The first run's logs are gone, so that it had this cause is an inference.

**Fix.** None is needed in the nodes. The current SDK follows the roster.

**Test.** client/localstate_test.go.
