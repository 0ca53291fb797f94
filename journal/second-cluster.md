# A second cluster on the same storage

A second `cluster up` with the same `--storage` has the same coordinator ids. To R12 that was a takeover: the newcomers stored new
generations, and all three old coordinators read that and exited within 3 s. Nothing was miscounted, but a slip stopped a cluster.

A newcomer has to tell a live predecessor from a dead or paused one.

| Option | Result |
| --- | --- |
| Connect to the stored address | Takes milliseconds, but misses the likely slips: other secrets, another network, or another spelling of the storage URI all fail the handshake and look dead. Two namespaces with the same short host names reach themselves. |
| Coordinators write a heartbeat object | A PUT a second for each coordinator, for good, to guard against a rare event. |
| **The newcomer stores a challenge, and a live holder answers it** | Chosen. Coordinators already poll the state every second, so it costs two writes when it happens, and nothing otherwise. |

The price is that a replacement waits 3 s. That is avoided in the common case of a pod that returns under its name: a message with the stored
cluster's id shows that the cluster already sends that address's traffic to the new process. A second cluster's nodes never learn that id.

Challenging only the own slot was not enough. With one of three old coordinators dead, the second cluster took that slot and brought its
workers into the first. A newcomer whose `--coordinators` shares no address with the stored ones therefore challenges every slot.

The check is no part of safety. A holder that needs over 3 s to answer is replaced under R12, as before. Coordinators of earlier releases
cannot read the challenge, so they are not protected.

## Addresses that change

The JVM kept a coordinator's old address for 30 s, and a failed lookup for 10 s, so a rollout that replaced a pod every 15 s left no
reachable majority. Both lifetimes are now 1 s. Zero would cost a lookup for each forwarded HTTP request, and 10,000 a second while 2,000
workers redial one dead coordinator. The transport already resolved the name for each attempt, but it kept a connection that a stale entry had led
to another node. It now refuses a peer that advertises another address than that link's earlier peers.
