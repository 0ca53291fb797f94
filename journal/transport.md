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

## Pings on demand

Both ends of each connection sent a ping after 700 ms without a write. With 400 peers that was more packets than an idle job
itself sends. Now a write includes a ping if nothing has been received for 1 s, and the peer replies. An edge that carries one
notice every 750 ms so has 2.0 segments a second in place of 4.1, by calculation, and an unused connection 0.1 to 0.2 in place of 2.9. A
connection is silent once a ping has had no reply for 1.3 s, which is the pause that was tolerated before. A cut is noticed after
1.3 to 2.3 s, where it was 1.3 to 2.0.

A ping can queue behind megabytes on a slow network, so a receiver also replies unasked after 1.2 s of data.

## The first connection gets more time

At a job's start every worker dials every worker that has a source. Thousands of TLS handshakes on a new JVM take longer than
the 2 s that a handshake had, and each abandoned one would be dialed again. The failures would also be reported as broken links, and
get the busiest healthy worker revoked. So a peer that has never been connected gets 20 s for its handshake, and is reported
no sooner than 10 s after the first packet. That was changed from reading the code, before it could happen.
