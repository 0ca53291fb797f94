# The transport between nodes

## The problem

The protocol survives lost, late and repeated packets, but not altered or misdelivered ones. A dead
or paused peer must cost bounded memory, and must not delay the others. The coordinators take a
closed connection as a sign of death, so closing one has consequences.

The decisions below come from reasoning about schedules. No alternative was built.

## Drop instead of back-pressure

A peer's send queue holds 16 MiB and a loop's inbox 32 MiB. Beyond that, packets are dropped and
counted. Pausing reads on a full inbox would stall the other loops that share the connection (R4).
The packet that crosses a limit is admitted, so a 64 MiB packet can pass. There is no limit across
peers, because a few paused peers would then use up the share of the healthy ones.

## A silent connection stays open

The first sketch closed a connection after a read timeout. Follow that through a pause of two
coordinators: every worker closes its connections, both coordinators wake to find them closed, and a
majority suspects every worker at once. So a connection that is silent for 2 s only stops carrying
packets. The sender dials a second one, and closes the first 2 s after the second has completed its
handshake.

The first version closed it at once. The waking peer then saw the old connection's end and the new
one's handshake in the same `select`, in either order, and could report a disconnect. The test of
this schedule passed twice before it failed. Repeated in parallel, it failed 54 of 180 times, and 0 of
180 with the delay.

On real processes under load, two of three coordinators were stopped for 6 s. After they resumed,
no worker was revoked.

## One connection for both directions

A node sends on the newest live connection to a peer, whichever side dialed it. That halves the
connections, and a restarted worker's first packet ends its peers' back-off. Two nodes that dial at
the same instant keep both connections, which is simpler than a tie-break.

## The handshake names the cluster

Local clusters take free ports, so a worker of another cluster can come to listen on a dead worker's
address. Both may have a job with id 1, and the packets would parse. Task traffic therefore needs
equal cluster ids. Control traffic starts before a worker knows that id, so it needs equal storage
URIs, which also keeps out a worker that would restore from the wrong store.

## Status goes over HTTP

Statistics and forwarded requests can be large, and would queue in front of heartbeats on the control
connections. They use the nodes' HTTP ports. A worker probes the coordinators in parallel and forwards
to the first that is ready. Trying one after the other would cost a timeout for a paused one, and
would leave a command in its socket, to run when it wakes. With one coordinator stopped, three status
requests took 57 to 86 ms.
