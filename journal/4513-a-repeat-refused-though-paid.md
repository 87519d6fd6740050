# An equal repeat was refused, though its money moved

An independent test of the connectors found CONN-4. A call and its retry came in one round, before the first was stored. The retry of a withdrawal got 422, and that of an order's payment 409.
`Phone::queue` and `queue_withdrawal` looked for repeats only on the disk. Both now know what is queued too. Test: `a_repeat_in_the_same_round_is_no_refusal`.
