# The whole peak: 60 nodes and 45,000 participants

## The question for many machines
`peak-join --scale-to 6` on one 32-core machine cost 0.55 cores per node with thinned media, and about 1.5 ms of CPU per second for each
thinned client, nearly all of it wakeups. The peak therefore needs up to 100 cores, and one machine cannot answer: **do 45,000 handshakes fit in 60 s,
and do acknowledgements and restore times hold when 60 nodes share one store?** The smallest cluster that can is about 30 machines of 8 cores.
