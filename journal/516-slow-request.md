# A slow request held up the transactions that it named

Bug: chain 2

A broadcast took the turn of every txid in it, and kept it through script checks that grow with inputs times size. A stranger with no coin
held a penalty for 409 s, and with it all else in the same request.

**Fix.** There are no turns. Broadcasts share the script check of one wtxid, so none waits for work that is not its own.
Inputs times bytes are bounded for a package and for a request, and the client cuts its batches to fit.
A wait of half a second, as first tried, would have let a stranger delay every broadcast by that much.

**Tests.** `a_request_that_is_slow_to_refuse…`, `costly_packages_go_in_requests_of_their_own…`, `a_verdict_is_shared…`, and the tower's
`…names_the_penalty_in_a_slow_request`.

**Costs.** A hash more for each transaction, and no transaction of more than about 1,400 signed inputs. A request can still take
a core for some seconds, and many connections can take them all.
