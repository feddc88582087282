# Where the time goes at full size

## The question for separate machines

On 32 cores a refresh of `transport-26` keeps all cores busy, and a local what-if takes 2 to 3 s. One host cannot show what both wait for when
they have 32 times the cells, five levels, real round trips and a network that costs processor time. The last full-size run, before the layered formats,
left most cores idle, and that was never reproduced. The smallest cluster that holds `transport-31` has 40 machines of 8 cores and 32 GB.

For the load, a refresh, a depot run and a what-if: when do half, 90% and all of the machines finish each phase, and do they compute, send, write or wait until then?
