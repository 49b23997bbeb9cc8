# The audit allowed more than the documents

**The late failover after a kill is fixed** by [awaited epochs](../late-leaseholders.md) (9ccc8586). The [audit's page](../../audit/README.md) has the current violations. The rest of this page describes the earlier state.

A review of the tests found that it added 2 s to each documented time, and exempted the gateway of every affected node. The second hid [a bug](gateway-across-failed-link.md).

A request must now end by the documented time, or within 2 s of its own start. Only a gateway that is dead, paused, removed or cut off is exempt. `TestEveryCheckRejectsItsDefects` has a defect for each rule.
The first two rows below were counted as expected failures at first, which again excused 500 ms. They are now violations.

Two runs of the failures, link cuts and degradations, with seeds 1 and 5 on a busy machine, found no wrong answer, and these violations:

| Fault | Violation | State |
|---|---|---|
| A killed node | 7 requests ended up to 150 ms after 3.5 s | Fixed later |
| A degraded network | Hundreds of requests through that node's own gateway were late or failed | Open, and fails the run. Its replies cannot avoid its network |
| 30% loss, a low bandwidth, or a delay of the system leader | Up to about 1,000 requests per fault through other nodes were late or failed | Open, and still fails the run |
| One link | In two of five cuts, 2 relayed requests took up to 2.25 s | Open, and fails the run |
| Recoveries | 49 of the Go clients' 3 s reads left their region | [Open](reads-leave-after-recovery.md), and still fails the run |

**A further excuse**, found by an independent reviewer (a model). The staleness checks allowed a suspended node the length of its suspension, also if its wall clock had run, and a disaster's survivors their downtime.
Both allowances are gone. In one run each of `--faults suspend --duration 70s --rate 400` at cb57a49, 98 of 32,804 observations missed a write, and none of 36,094 with the wall clocks left running. The disaster stage was not run again.
