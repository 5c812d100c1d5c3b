# Two slow nodes hid each other

An independent test of the operator's tools paused two of five pool nodes for 200 ms of every 230. After 25 s,
neither was drained or reported.

**Cause.** A node was compared with the 75th percentile of its peers, which is the maximum of up to four values. A
slow controller also measures every peer as slow, which raised the reference for the other one.

**Fix.** The worst peer and its reports are left out if it is 5 times slower than the remaining peers. Always
leaving it out would have lowered the reference of every small cluster, and caused more false drains.

**Cost.** Two overloaded nodes can now get a false verdict, as one could before. Three slow nodes may still hide each other, and so
may two whose only symptom is packet loss.

**Tests.** `DrainTest.TwoSlowPoolNodesOfFiveDoNotHideEachOther` and `TwoSlowControllersOfFourDoNotHideEachOther`.
