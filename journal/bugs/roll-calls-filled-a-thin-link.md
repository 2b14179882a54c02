# Open roll calls could fill a thin link

Each open call looked up its caller by itself. With the 256 that one colleague can leave on a phone, that took 1,405 kB in the first minute.
One call took 10 kB, and none 2 kB.

Now only the newest call of each caller looks. `TestManyCallsOfOneCallerCostTheLookUpsOfOne` counted 2,394 look-ups for 50 calls before, and 54 for one.
