# An outdated copy said that a new key signs

- **Found.** By an independent test of the operator's tools (OP10). After the `fetch` that followed, the key was of no network.
- **Cause.** `rotate authority` saved and printed before it asked any host.
- **Fix.** It first checks the plan against every host and node that answers. It also says to keep the old key until it is done.
- **Test.** `an_outdated_copy_makes_no_new_authority`.
