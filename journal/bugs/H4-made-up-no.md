# H4: a made-up "no" survived both appeals

**How it showed.** Nothing had been reported. Five liars who held a committee made up a report that paid nothing. Every seat of both appeals truthfully found nothing, and was counted for it. It became final, marked sure, and closed the contract.

**Cause.** Finding nothing counted for any standing report, unless finding nothing would pay.

**Fix.** It counts only for a report that a sure count has seen. The exception for awards is gone.

**Tests.** `TestAMadeUpNoSurvivesBothAppeals`, and the planted fault "silence upholds a made-up report". The kernel's oracle stated the old rule, and now states this one.

**Cost.** An honest ordinary "no" whose pages have vanished is overturned on appeal to "too early", which pays nothing either. Under a template whose deadline pays, it is overturned to that, as before.
