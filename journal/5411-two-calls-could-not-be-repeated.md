# Two calls could not be repeated

A review of the promises found C2. A repeated sale in notes got 409 once its notes had ended, as the wallet had forgotten the code. The office now keeps the answer, which also has the sale's `status`.
A repeated `POST accepted` gets 422, and must: it cannot be told from a buyer who shows one code twice. `PUT accepted/KEY` names the sale, so its repeat gets the first answer. If the daemon dies between its two writes, the repeat gets that 422.
Tests: `a_sale_in_notes_can_be_repeated_after_it_is_delivered` and `a_code_is_accepted_again_only_under_its_own_key`.
