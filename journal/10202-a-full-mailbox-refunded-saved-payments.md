# A full mailbox refunded saved payments

A mailbox takes 100,000 letters. In an outage of six minutes, 69,774 saved payments to one merchant were refunded before their cutoff (entry 9461), as the answer to their notices was a refusal.

The answer is now `NoticeLater`. The payment stays held, and its draw open, so its coins stay set aside.

- **Rejecting before saving** would cost every payment a round trip, as the payer's relay does not know the payee.
- **No answer** would fill the link's window of 1,024 errands, and stop all other payees.
- **One queue of repeats** would put another payee's one notice behind 70,000.

So the payer's relay keeps a queue for each bucket, which it knows already. It repeats one notice of each in a block, and each that is taken lets two more go.

Test: `payments_that_meet_a_full_mailbox_stay_saved_and_hold_no_other_payee_up`.
