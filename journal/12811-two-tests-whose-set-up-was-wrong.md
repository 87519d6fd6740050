# Two tests whose set-up was wrong

A run of all the simulator's flows failed in two tests, both before the checks that they exist for. The product was right in each, and every assertion stays.

| test | cause | now |
| --- | --- | --- |
| `payees_that_lose_their_coverage_count_as_waiting_only_if_they_are_several` | Its payees were to vanish unpaid, 600 ms after they woke. A wake shows *received* after 506 ms | They vanish after 350 ms, with their letters and before their reveals |
| `a_channel_needs_a_pass_and_its_phone_sends_nothing_more_for_that` | It gave a stranger a pass by suspending and reinstating it. Since fc1696de the registrar refuses that on purpose, which `the_operator_changes_only_what_it_names` guards | The operator gives the wallet a tier before reinstating it |
