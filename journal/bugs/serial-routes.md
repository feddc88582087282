# Routes and flows of many sources ran in sequence

**Found by** the survey of release 0.3.0 on 400 machines.

**Symptom.** 1,000 routes had not begun to arrive after 200 s, and flows of 1,000 demands took 186 s, with 90% of the processors idle.

**Cause.** A block had 8 sources on any large graph, however few cells their routes used, and the blocks ran in sequence. One node counted the edges of all pieces.
A route of 140,000 edges was also refused with a message about zero weights.

**Fix.** A block is sized by bytes and by the cells that its routes use, so all sources share their rounds. The pieces of a plan are counted on many nodes. A long route takes the memory of all tasks,
and each refusal names its own cause. [The design](../bounded-routes.md) has the measurements. On 400 machines, the routes now take 42 s and the flows 16 s, against a target of 20.

**Tests.** `RouteTracerTest.sharesRoundsAmongAllSources` counts the rounds. `BoundedRoutesTest.servesLongRouteAndRefusesLongerOneWithAmounts`.
