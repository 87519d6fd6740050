# An order for 5,000 was accepted on a ticket for 500

An independent test of the wallet found W3. A restore forgets unpaid orders, so the trader could use a name again. The old order's payment then counted for the new one, whose own payment was declined.
The payee knew an order by its name alone. Takings, reports and the daemon's events now compare the whole bill, as the payer always did. The stored index stays by name.
The account now stores the bill of each released letter: with names alone, the two orders cancelled each other's locks without end.
Test: `two_orders_with_one_name_are_each_paid`.
