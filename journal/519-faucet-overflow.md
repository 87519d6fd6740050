# The faucet put a relay into a crash loop

Bug: transport 2

The faucet had no limit, and 8,800 of its largest coins overflowed the sum of a relay's purse, at every start.

**Fix.** The faucet gives 21 million coins in all, and stores its total with each grant. The last sixteenth goes only to small requests, so that no one
request ends it. The purse adds in 128 bits, for chains that have such coins already. Passing those coins over, as first tried, would lose the relay's own later ones too.

**Tests.** `the_faucet_never_makes_more_than_all_the_money…`, `gifts_of_more_than_all_the_money_are_kept_and_counted`.

**Costs.** A stranger can leave the faucet only small grants with one request, and empty it with 1.3 million. An older chain's total starts at 0.
