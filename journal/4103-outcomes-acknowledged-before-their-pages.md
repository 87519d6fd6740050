# Outcomes were acknowledged before their pages (S3, K3, K4)

The simulator's seeds and the promise check showed delivered payments restored as *elsewhere*, or with no line.
The wallet acknowledged at once on a visit, on a busy slow link, and after four failed uploads.
It now always waits (4100), and the visit stays owed. A record that towers take also ends the pause of pages.
Tests: `a_sync_ends_with_its_pages_refused_and_its_relay_keeps_what_they_say`, `a_visit_lets_an_earlier_relay_forget_nothing_that_towers_lack`.
