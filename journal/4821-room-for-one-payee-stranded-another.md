# Room for one payee stranded another

An independent test of the plan (4800) found it. A relay lent room for letters whose cap it then could not match, and another user's saved payments stuck.

**Cause.** Room for all letters was urgent, and was lent with no regard to what the relay held for peers.

**Change.** Only room for the smallest letter is urgent. That alone changed nothing. So while payments are held for peers, room for further letters must also leave enough for those and for the letter's cap. A poor relay may need more top-ups.

**Test.** `room_for_one_payee_strands_no_other`.
