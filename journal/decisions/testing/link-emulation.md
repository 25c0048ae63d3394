# Emulating field links on one machine

## Problem

`bench` and `chaos` ran on loopback, where no answer is ever retransmitted. The scheduler's cost on real
links comes from TCP's loss recovery, so the emulation has to drop packets below TCP.

## Options

| Option | Result |
|---|---|
| `tc netem` in a namespace | The development kernel is built without it (`Specified qdisc kind is unknown`) |
| A TCP proxy that delays bytes | Not built. It ends each connection, so retransmission would be our model, not the kernel's behaviour |
| TUN devices between namespaces, forwarded in Python | Chosen. It needs no kernel module beyond TUN, and no external program |

A forwarder wakes every 0.4 ms instead of once per packet, and serves at most 50 receivers, so that
its queue does not become a delay of its own. It releases a packet one period early, which cancels the
mean wait for the read and the write. Three forwarders for 40 receivers used 0.5 core, so `bench`
reports their cores separately.

`chaos` cuts receivers off differently, because that must work on loopback too: a socket filter in the
receiver's process drops the packets of its dialed sockets. Unlike a wrapper around `send` and `recv`,
it costs nothing per message while no fault is active, and TCP backs off as in a real partition.

The deterministic simulator cannot use the kernel. It takes the same link classes, and models a loss as
a delay of one or two round trips, with a 200 ms timeout for one loss in ten. That share is an
assumption, chosen to reach the timeout paths often.
