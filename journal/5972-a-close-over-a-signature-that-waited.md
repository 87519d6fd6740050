# A close over a signature that waited

The promise check found it: part `day`, seed 5801. A relay closed a sleeping payee's channel at a draft's deadline. It is still open.

The simulator repeats it. The payee signs a draft that settles one claim and begins another, and sleeps before its relay has the first one's preimages.
The relay keeps that signature, and cannot add its own. At the deadline the draft goes void, and only a close ends a void draft that is signed (R27). The code of 0.7.0 does the same at the same height.

**Not tried.** Keeping the draft until the payee's deadline would delay its refunds (journal 5971). Revoking a signed draft needs a change of protocol.

Test, expected to fail: `a_payee_that_sleeps_on_a_signed_draft_behind_its_reveal`.
