# Floats wait for a tester

[10290-floats.patch](10290-floats.patch) applies to 3e7ce1ac. It is written, and its own tests pass. It has had no independent test and no full CI, and it changes what `accept` takes in 68 files, so it is not in this landing.

It has three things, each with an entry of its own inside the patch:

- **A float for open notes,** which ends l2 and K70: `accept` takes only what the trader's relay has set coins aside for. A higher cap then counts only from her next sync, which 0.9.0's guide does not ask for.
- **Payments that follow a payee:** her next relay refuses her if it could not cover them.
- **A trunk's host insists** though its guest asks in each block, which had stranded covered payments in full meshes.

It also stops one payer's waiting offers from tying up more credit than his balance. It narrows `a_sale_is_paid_however_little` and gives the meshes 100 blocks to settle for 80, and nobody has checked either.

Its wire variants 49, 50, 61 and 62, and its prefixes, must be checked against those that have landed since.
