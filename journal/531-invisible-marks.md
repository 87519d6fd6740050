# Invisible marks round an invoice or an address

Bug: commands 18

An invoice between marks of direction, or an address after one, was "not an invoice", though nothing visible was wrong. Five readers each
had their own list of characters to drop. They now share `wire::text`, as do references, words and typed amounts.

Tests: `invisible_marks_round_a_request_or_an_invoice_are_passed_over`, `an_address_is_read_back_and_one_that_would_lose_the_money_is_refused`.
Quotes and a full stop round an invoice are still refused, with their cause.
