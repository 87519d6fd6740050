# Sound numbers and names were refused

**Found by** an independent test of cases from other products' reports, as f7 and f8.

**How it showed.** `701234567` in Côte d'Ivoire, `011 15-2345-6789` in Argentina, `628123456789` in Indonesia and full-width dashes were refused, and so was the till `52345` in South Africa. `+39 (0)6…` lost a zero of its own.
A payroll was refused whole for `YILMAZ`, `DANG`, Arabic with no hamza, `Ng‘ang‘a` or `JK`. A name of 22 letters in Bengali was too long.

**Cause.** A phone knew only the lengths of its country's numbers. Names were folded by lower case and one block of accents, and measured in bytes.

**Numbers.** Where lengths give no reading or several, libphonenumber's patterns decide: which numbers are mobile, and which prefix people dial only at home. They never overrule the only reading, as a new range would then be paid to somebody else.
The build takes those patterns from the library, and `regex-lite` runs them. Linking the library's parser was the other way. It checks thousands of patterns at each start, and would go into an app that is held to 8 MB. That was not built.
The directory is unchanged. Short digits that 0.9.0 stored as a phone's, as a till of seven digits in the Gambia, are still read so: any other reading would lose their entries. They are found as they are typed.

**Names.** Both names go to capitals by the standard library and to NFKD. Marks go by their combining class, so the vowels of India and Thailand stay. `deunicode` folds Latin letters alone, as a transliteration would make different names equal. Words are compared with punctuation as a gap and as nothing.
A name has up to 64 characters in 128 bytes. A payment carries only the payer's words that fit 64 bytes, so relays keep no more, and a payee on 0.9.0 reads it.

**An independent test** of the first version found that strangers' names fitted. `deunicode` gives `@` for `Ə`, which then parted words, and names were also compared with no spaces at all. Now only letters replace a letter, only initials are joined, and a sign between digits stays.
That version also respelt `ʻ` as an apostrophe, so a stored `ʻAna` no longer loaded. It is now folded only to compare.

**Cost.** An app of 0.9.0 cannot read an invoice or a listing whose name is over 64 bytes.

**Tests.** `a_sound_number_is_read_in_each_local_form`, `a_zero_that_belongs_to_a_number_is_not_dropped` and `case_accents_and_punctuation_may_differ` hold the cases of three tests that were expected to fail.
`each_countrys_example_is_read…` now has the national, bare and zero-less forms, and showed that Hungary's `06` loses its zero too. Its new forms count only from eight digits on. With shorter ones it fails for Gabon, whose `6031234` is read as `+2416031234`, as in 0.9.0: that is open. `a_till_is_taken_in_each_country`, `another_letter_or_vowel_is_another_name` and `a_long_name_is_taken…` are new.
