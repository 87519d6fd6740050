# Dust in a penalty

Bug: the rest of wallet-1 11

Anybody can add outputs to a tower's penalty, and the wallet kept each that paid its key, in its coins and in the close's report.
A close's coins that are not worth spending are now taken only while both lists have fewer than 512.

Cost: past that, such dust is not counted.

Test: `dust_in_the_spend_of_a_watched_output_is_not_kept_without_limit`.
