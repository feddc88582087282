# Timeouts that follow the scheduling delay

**Problem.** The timeout scale came from static rules: workers per processor, and the number of machines. A healthy process also fails to run for reasons that
no rule sees: garbage collections, first-touch page faults of a virtual machine, and other tenants. The full-size load restarted twice for such false alarms.

**Reproduction.** 18 nodes on six cores of a host at a load average above 100 gave no false alarm in 140 s. Pauses do: seven nodes on a busy host are each stopped by `SIGSTOP` at random,
every 0.1 to 1 s, while trees of `transport-15` run one after the other. With pauses of 50 to 700 ms, one healthy machine was excluded in 80 s.
Below, 7% of the pauses last 1 to 5.5 s instead. One run of 120 s each, side by side:

| | Leader terms | Restarted attempts | Healthy machines excluded | Completed jobs |
|---|---|---|---|---|
| Static rules | 25 | 13 | 2 | 10 |
| **With the measured delay** | 5 | 1 | 0 | 7 |

These jobs take a second, so a restart costs them nothing, and waiting for a paused leader does. The gain is for stages that take minutes.

| Option | Consequence |
|---|---|
| The round trips of the leader's probes | Needs no meter, but a leader with a bad link would lengthen all timeouts, and hide its own fault |
| The largest delay of any machine | One slow machine would hide itself |
| **The delay that most machines reach** | Each node measures how late it wakes from a sleep of 100 ms, and reports the peak, which halves in 5 s. Each 250 ms add one to the scale |

**Cost.** Ten wake-ups a second per node. While most machines pause for 250 ms, a silent machine is noticed after 8 s instead of 4. A killed one is still noticed at once.
A pause of one machine alone for over 4 s still restarts a collective stage.

## Pauses of one machine

On 40 machines, three of five attempts at loads of scale 30 ended in false alarms after 41, 51 and 88 s: one exclusion and two elections. No machine had paused. Before each election,
the leader's process had used five cores in the kernel for 1.5 s and sent nothing, which suggests a garbage collection that touched new huge pages while the page cache filled the memory.

**Question for separate machines.** Does touching the heap at the start remove those pauses and that kernel time, and what does it add to a start? One host has free memory and pages that
were touched before. Eight machines load and refresh `transport-28`, and every second one touches its heap.

| One load, index and depot run; four machines each | Heap grows | **Heap touched at the start** |
|---|---|---|
| Longest collection, s | 0.63, 0.34, 0.97, 0.33 | 0.09, 0.09, 0.18, 0.09 |
| All collections, s | 4.0, 4.2, 4.7, 3.8 | 0.8, 0.7, 0.7, 0.7 |
| Kernel time, core-seconds | 146, 149, 141, 148 | 96, 104, 87, 106 |
| Start, s | 2.7, 2.5, 2.5, 2.5 | 11.4, 11.3, 8.7, 10.3 |

The refresh was not run, since the load had answered the question. The guess about the page cache was wrong: there was no compaction, and the virtual machine's first touch of a page costs 3 s per GB by itself.
A node now touches its heap if it has the default size and serves other machines. Nodes that share a host do not, since they rarely need all of theirs.

**The timeouts also follow the work at stake.** A collective stage adds one to the scale for each 20 s of its age, up to 4, so the wait for a silent machine grows by at most a fifth of what a false alarm would repeat.
The first test of this, which paused the leader for 2.5 s, gained nothing. It showed that followers waited for one election timeout less than the scale says, so a scale of 2 had no effect; that is corrected.
Letting a new leader adopt a collective stage, as it does a task stage, would remove the case. It was not built.
