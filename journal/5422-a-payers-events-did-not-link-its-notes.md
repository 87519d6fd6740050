# A payer's events did not link its notes

An independent test of the clients found it. Only the payee's events had `part_of`, so a webhook could trace only the largest note to its key. The payer's now have it too. Test: `a_sale_in_notes_can_be_repeated_after_it_is_delivered`.
