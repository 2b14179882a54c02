# A roll call's row showed her first device's older answer

**Who found it.** `cases/load-of-people`, seeds 5100202 and 5100203. No release had the fault.

**How it showed.** She answered `help` at the clinic on her phone, and later `help` at the bridge on her laptop. Her row went on showing the clinic, with its time and place.
The same held for two answers of `safe`. The state was right, and the list of her answers had both.

**Cause.** A person's row took its answer from the device whose state tells most. A tie went to the first name.

**Fix.** Among her devices with that state, the newest answer stands for her. A revoked device displaces none, since it may be a thief's.

**Test.** `TestHerRowHasTheLatestWordsFromEitherDevice`, and a rule of `cases/lib/check/people.py`.
