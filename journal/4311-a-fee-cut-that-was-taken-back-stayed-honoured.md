# A fee cut that was taken back stayed honoured

- **Found.** By an independent test of the operator's tools (OP9). After a cut was interrupted and the old fee given again, the directory honoured a fee of 0 for ever.
- **Cause.** `fee` ended as soon as the listed rate was the wanted one.
- **Fix.** Dropping an announced rate is a step of its own.
- **Test.** `a_fee_cut_that_is_cut_short_and_taken_back_is_not_honoured`.
