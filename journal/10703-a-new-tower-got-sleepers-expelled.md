# A new tower got sleeping phones expelled

**Found by** an independent test of the core.

**How it showed.** After `deploy add-tower`, four payees at 8 kbit/s got nothing in 45 s, where they had needed 12. After a rotation of towers' keys they needed up to 31 s.

**The cause.** A greeting puts the directory off while the phone's group serves, so that payments go first. The phone then sealed for the towers that it knew. The relay called an envelope with four keys for five towers a violation, and hung up.

**The rule.** A phone that names a group, in a question, an envelope or a page, gets the directory at once if that group's towers or keys have changed since its own.
The relay stores, for each group, the first serial under which it saw today's keys. An envelope with another number of keys is turned down, and is no violation, as the phone's directory may also be the later one.

**Rejected.** A digest of the group beside `LaterDirectory` would let the phone fetch only the difference. It costs a round trip, and apps of 0.9.0 would gain nothing.

**Test.** `a_payee_that_has_slept_through_a_new_tower_is_paid_in_its_first_session`.

**Cost.** Such a phone gets the whole directory ahead of its payment, as one whose group has retired does. In a large network that takes a narrow link 20 s.
A relay knows nothing of the serials before its upgrade, so a phone whose directory is older than that one gets it at once too.
