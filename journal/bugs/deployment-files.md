# Three faults of the deployment files

**Found by** the independent tester of operations and the review of outside assumptions, by reading.

| Fault | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A rollout could restart a second store member while one was down | A new store needs `podManagementPolicy: Parallel`, under which a rolling update does not wait for pods with a lower ordinal | `updateStrategy: OnDelete` | The operator restarts the members |
| A node with a request of 4 cores advertised the capacity of its whole machine | Go derives `GOMAXPROCS` from CPU limits, and the pod has none | The manifest sets it from the request | A node uses no more cores than it requests |
| The release archive's documents had dead links | It lacked the files that they link to | It has the whole tree | A larger archive |

**Test.** `TestKubernetesManifestsLimitRestartsAndCapacity` checks only that the two settings are present. No Kubernetes cluster has run the manifests, and the archive has no test.
