# 272 workers on 166 machines

## The question

Release 0.4.1 was exact on this cluster, but events off the failed paths took up to 14.9 s, and 972 of 5,006 tasks restarted. Its small machines were 84 to 100% busy, partly with
the kernel's and the tunnel's work for each packet.

Do P1 to P5 hold there now? One machine cannot tell. Its loopback has no cost for packets that is comparable, its 32 cores cannot give 272 JVMs, six brokers and the load unsaturated cores,
and its stub workers apply no delta. The cluster keeps the earlier shape, so that the figures can be compared.
