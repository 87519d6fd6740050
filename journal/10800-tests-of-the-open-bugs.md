# Tests of the bugs that stay open

Independent tests of 0.9.0 found more bugs than this release fixes. The rest are in the [known issues](../docs/known-issues.md), and no fix of most has been tried.

**Thirteen have a test** in `cli/tests/commands/open_bugs/`. Each asserts the right result, and is expected to fail with its own message.

**The others have none yet.**

- The dead ports, the firewall, the wrong MTU and the odd networks need a packet filter, and so root.
- Most faults of `deploy` need a host that is dead or takes no logins.
- The payroll of 65,536 rows and the lost wake-up take over a minute.
- The dashboard's faults were seen in a browser, and most need processes that stall in a rhythm.

**A test that was dropped.** A move that is taken back jammed `apply` in both of two runs, but at different steps, and one run took 79 s. A test that is expected to fail must do so every time.

**A case that did not show.** `--resend` sent a payroll's refunded row though a paid worker's number had gone to another wallet. It is refused if she keeps her wallet and changes her name, which is what the test does.
