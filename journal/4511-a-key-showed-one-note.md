# The key of a sale showed only its largest note

An independent test of a business's everyday cases found FIELD-4: `GET payments/KEY` gave 278 for a sale of 325, as it read one line of the history.
It now gives the amount, fee and [status](4509-saved-though-never-submitted.md) of the whole sale. Test: `a_key_shows_a_whole_sale`.
