# Concurrent admin reads delayed commits

Found in a stress test with 6,000 rooms: during 60 concurrent reads of a node, another room's acknowledgement took 902 ms.

Every request read all owner records for itself, and the limit on log reads applied per request. A cache would break the promise that a read shows every saved change. A node now
runs one read of the records at a time, and the requests that arrive meanwhile share the next. All pages of rooms share one limit of 8 log reads. The stress test was not repeated.

Test: `TestConcurrentRequestsShareTheNextReadOfTheRecords`.
