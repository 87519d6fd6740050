# An unrelated transaction paid for a replacement

Bug: new, found while designing whole-signed penalties. Fixed.

The mempool judged a replacement by its whole package. So a cheap spend could replace a dear one, if a dear transaction that had nothing to do with it came along. The cheat then
undoes its own, and only the cheap spend is left. Bitcoin takes only a child with its parents, so this chain was harsher than Bitcoin, not kinder.

Each linked family of a package now meets the terms by itself too. Test: `an_unrelated_transaction_does_not_pay_for_a_replacement`.
