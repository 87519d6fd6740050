# A number was stored as another

**Found by** an independent test of cases from other products' reports, as f6.

**How it showed.** `+256 (0)772 123456` was stored as `+2560772123456`, and a till that a spreadsheet had exported as `523456.0` as `5234560`. The true number could then go to a second wallet with no 409.

**Cause.** A point was always a separator, and any digits passed after another country's code.

**Fix.** The reader that phones share drops `(0)` after a country's code, and refuses a decimal fraction. The registrar stores a phone's number only in the spelling that libphonenumber gives it, and otherwise names that spelling.
It does not ask that the library calls the number valid, as new ranges come into use before its tables have them. Reading and removing are not checked, so an entry that 0.9.0 stored wrongly can be taken out.

**Tests.** `another_countrys_number_with_its_trunk_prefix_is_not_stored`, `a_number_is_the_same_however_it_is_typed` and `a_doubtful_number_is_refused_and_never_guessed`.
