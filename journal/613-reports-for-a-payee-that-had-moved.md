# A payer believes the relay that its offer named

Bug: caused by the fix of relay-2 8 (journal 474)

**How it showed.** A payer used an invoice whose payee had moved since, and its relay was abandoned with no record of the payment. The payee's relay reported
it as unclaimed. The money came back, but no refund was shown. 0.4.0 had shown one.

**Cause.** The wallet compared the reporter with the relay in the invoice, and did not keep the one that it had offered for.

**Fix.** It stores that relay if it differs, and believes no other.

**Test.** `an_unclaimed_payment_in_no_record_is_refunded_though_its_invoice_names_an_earlier_relay`.

**Cost.** A last variant in the wallet's payment. One that 0.4.0 offered still goes by its invoice, and one whose payee moved after the offer still ends as *elsewhere*.
