# Names and their certificates

## The problem

No invoice had a name, so nothing told a buyer that a sticker had been swapped.

## Certificates

A list of names in the directory would make every phone download every trader. So the certificate is 69 bytes in the invoice, and is checked with no coverage.

It names its key's place in the directory's chain of signers. To believe only the latest key would void every printed code at each rotation. To believe every key for good would let a thief of an old one certify anything.
So old keys hold until the operator rotates with `--void-names`. One certificate cannot be withdrawn; it ends after two years.

A payer's name is never shown as certified. That would take the certificate and a signature, 133 bytes, in each letter.

## What a name may contain

| rule | result |
| --- | --- |
| Escape when shown, as for memos | Every app and spreadsheet must get it right, and `Tea" (certified)` still misleads |
| Unicode's profile for identifiers | It refuses N'Ko, Adlam and Tifinagh, which traders use |
| **Letters, digits and marks, less the invisible, deprecated and variant forms and those that look like quotes or brackets; one script in a word** | Chosen. It needed exceptions for the joiners of Persian and Indian scripts, and for one vowel each of Thai and Lao |

A name that is wholly in look-alike letters of another script passes. It gains nothing, as anybody can take the very same name uncertified.
