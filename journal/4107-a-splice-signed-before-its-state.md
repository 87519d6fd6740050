# A splice was signed before towers had its state or its id (test-record-1, -5, -6)

An independent test of clients' records lost a whole balance, and paid a withdrawal twice, on a link with a round trip of 2 s.
A funding waited only for the page with the channel's terms, which overtakes a backlog.
It now waits for the page with the first state too. A withdrawal waits for all earlier pages, also from plain coins.
**Cost.** No withdrawal is paid while towers take no page. `close` and a plain `leave` still work. Tests: `last_words::fundings`.
