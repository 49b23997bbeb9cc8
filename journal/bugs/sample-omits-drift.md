# A sample's uncertainty omitted the drift during its round trip

**Found by** a model, from the code. A test of the clock confirmed it. It was not shown on real processes, where it needs a slew and two clocks at the limits of their errors.

**How it showed.** During a slew, a clock lagged by more than its `MaxLag`: by 2% of the answer's delay. A read with a staleness could exceed its tolerance by as much, which is 20 ms for a delay of a second.

**Cause.** The round trip is measured on monotonic clocks, and the cluster time can run 4% faster.

**Fix.** `MaxLag` includes 4% of the exchange. Like the drift between samples, that advances a reader's timestamp, and does not end the trust in the clock.
Counting it against that trust would refuse round trips of 0.96 to 1 s, which are documented to work.

**Cost.** Beside slow heartbeats, reads can be up to that much more recent.

**Test.** `TestUncertaintyCoversTheDriftDuringARoundTrip`.
