# Without stores, a tripled load causes elections

- **Found by** an independent model that tested the limits.
- **Shown:** 400 members with 40M parameters, on three coordinators at 333 Mbit/s: rounds of 33 to 50 s where the links need 9.6 s, and 10 elections without a fault.
- **Cause:** heartbeats wait behind bulk transfers that nothing paces.
- **Open.** Longer timeouts did not help.
