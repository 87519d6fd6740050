# A new volume dropped finished payments (R9)

An independent test of clients' records saw *delivered* turn into *elsewhere*, and `last_words::losses` then had an order paid twice.
A file that was restored in place dropped its unstored pages, and never told what it had seen while read-only. It still let the relay forget those payments.
The writer now keeps each finished payment's line until towers have it, and a new volume tells them again. That is a new field in the account.
