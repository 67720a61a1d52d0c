# A collision lasted through several owners

The simulator found a collision that took 5.001 s of connected time, across three partitions and a cold resume. A client ends a chain of offers after 1 s so that it becomes stable, but that second
started anew with each transport. An application that kept changing tracks therefore extended the collision on every new owner.

Both SDKs now carry the start of the chain to the next owner's transport. The cost is that a change made during a reconnect is offered up to 50 ms later. `TestChainOfOffersDoesNotRestartOnANewOwner` shows it.

The independent tester of recorded histories measured collisions of up to 9 s that contained the client's own outage. Those remain: [a client cannot settle alone](../decisions/settled-collisions.md#the-collision-of-53-s).
