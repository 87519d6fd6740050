# `--resend` paid cancelled rows

An independent test of the connectors noted it by reading, as L8. A batch counted a cancelled row as failed, so a wage that its payer had called off was paid with the refunded ones.
Now only refunded and rejected rows are sent again, and the command says that a cancelled one needs a new batch. Test: `resend_leaves_a_cancelled_row_alone`.
