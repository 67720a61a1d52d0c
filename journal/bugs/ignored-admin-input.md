# The admin API ignored input, and refused a ban at capacity

Found by the independent tester of the admin API, and in a user trial.

`PUT /bans/student` with `{"duration": 60}` banned for 48 hours, because only routes with a body read one. `GET /rooms?identity=x` listed every room. Every route now refuses
a field or query parameter that it does not use. A backend that sent one gets 400. An empty object is still accepted.

A ban before a room's first join got 503 in a full cluster, because opening the empty room went through admission. It no longer does. The cost: joins to that room are then admitted, as to any existing room.

Tests: `TestIgnoredInputIsRefused` and `TestFullClusterOpensARoomForAModeration`.
