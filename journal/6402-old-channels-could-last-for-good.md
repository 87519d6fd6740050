# Channels of 0.6 could last for good

K103 to K106 and K111, from the project's own notes. An old signature cannot be recalled, so each of these ends only when its channel's funding is spent.

**What was so already.** A relay splices an older channel at its first quiet wake, and replaces an older trunk at once. The tests of that now run on the disks of 0.6.2 too.

**What was not.** The close after 30 days covered only kinds from before 0.6.0. So a channel of 0.6 with a lost phone, or a slow one, never got an exit. A peer could keep a trunk of 0.6 too.

**Fix.** The close covers every kind from before 0.7.0, and relays share its tenth of a block. In the last 15 days a payee is spliced on any link, as a close would cost it more.
A relay of 0.7.0 indexes its channels once more for this, and gives 30 days of notice anew.

**Tests.** `its_relay_also_closes_one_that_only_lacks_a_bell`, `a_payee_on_a_slow_link_is_spliced_before_its_relay_would_close_it`.

**What failed.** A splice at the first wake on any link. At a round trip of 3 s, a wake that ends after the relay's signature makes the next one's payment miss 30 s,
and `a_payee_whose_splice_was_cut_short_is_paid_within_30_seconds` failed. By its trace, saving one round trip would still leave 31 s.

**What is left.** A relay that means to cheat need not splice or close.
