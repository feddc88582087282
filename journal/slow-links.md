# Slow links on busy processors

## Problem

A link of 20 Mbit/s had made depot runs eight times slower without being named, and once a healthy machine was excluded instead.
The target is 2 s more for the first run, and 1.5 times the healthy time for later ones.

## Method

Seven nodes of one thread on three cores of a shared host, each in its own network namespace on a bridge, without TLS. `tbf` limited both directions of a link, and a
random filter at the bridge dropped packets. A preloaded library delayed or blocked syncs and writes. Depot runs of `transport-21` followed each other with the sources in a new order,
so that no sweep was reused, and every summary was compared with the first. The fault began 0.25 s into a run. Healthy runs took 0.5 to 1.1 s.
Each cell below is one trial, and the builds did not alternate; 129d8672 ran on seed 31, and the later one on seed 58. Times are in seconds.

| Fault | 129d8672: runs | Named after | Since: runs | Named after |
|---|---|---|---|---|
| Worker killed | | | 0.7, 0.7 | 0.3 |
| Leader killed | | | 1.3, 0.9 | 0.9 |
| Worker paused | 1.9, 1.6, 1.3 | 4.1 | | |
| Leader paused | 2.9, 1.2 | 2.1 | 1.6, 0.8 | 1.3 |
| Leader's syncs take 400 ms | 1.7, 1.4, 0.9 | 2.6 | | |
| Leader's disk frozen | 1.9, 1.1 | 3.5 | | |
| Worker at 20 Mbit/s | 3.1, 1.9, 0.9 | 4.7 | 2.6, 2.3, 0.9 | 4.6 |
| Leader at 20 Mbit/s | 2.9, 0.8 | 2.2 | 2.5, 1.3, 0.8 | 2.7 |
| Worker at 4 Mbit/s | 1.8, 1.4, 0.8 | 2.3 | 3.4, 1.2; 1.7, 2.1, 0.6; 3.0, 0.7; 1.1 throughout | 7.3; 3.5; 2.0; not in 10 |
| Leader loses 20% | | | 2.7, 1.1, 0.8 | 2.3 |
| Worker at 20 Mbit/s, beside busy loops | 3.0, 3.2, 2.3, 3.4, 4.5; healthy 0.7 | 16 | 4.5, 2.0, 2.1; healthy 2.0 | 4.2 |

On idle processors the target was thus nearly met already, and the changes below gain nothing measurable there. The busy loops of the first build shared one scheduling group, and took less.
Beside two concurrent runs, a build with the first two changes named the slow link after 19.6 s, and 129d8672 not in 20 s. A worker that loses 5% was not named in 10 s, and cost up to twice the time.
Four concurrent runs beside nine busy loops excluded no machine in 75 s.

## Changes

- **The allowance for round trips has a limit.** A test transfer may take 16 round trips, and the queue of a slow link lengthened those to 57 ms. Each check then took many seconds.
- **A stalled transfer counts on busy processors too.** It used to be inconclusive, whatever it took. Healthy busy machines had needed up to 266 ms, and the limit is now at least 500.
  Only the processors that the node may use count as busy or idle.
- **A node with a faulty link accuses no peer.** Behind 20 Mbit/s, one node "could not reach" three healthy peers in turn within 6 s, and two such results in a row exclude the peer.
  The reporter's own link is now measured first. `GrayFailureTest` fails without that.
- **A new client leaves a silent address after 0.6 s.** With one of two addresses paused, a command that began there took 3.5 s, and now 1.15 s; the others take 0.25 s.
  A race of all addresses would cost every command their handshakes.

## What failed

Dropping packets in the sender's own queue is no loss: TCP sees the failed send, and repeats it at once. That looked like a loss that the checks miss.

## What remains

The first run waits 1.2 s for a chunk before it asks the next owner. The check takes 1 to 4 s, because its calls wait in the slow link's queue, and it asks two references one after the other.
The references could measure towards the suspect at the same time. The kernel's delivery rate of each connection would need no test transfer, but Netty does not expose it.
