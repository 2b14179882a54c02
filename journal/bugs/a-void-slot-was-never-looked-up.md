# A sender never found her laptop again after its enroller was disowned

**How it showed.** After `ChangeEnroller` and the adoption of every device, her phone got new mail and her laptop did not. No release had the fault.

**Cause.** A look asked relays afresh only about a slot whose name was known. A void card does not count as that, and a plain look-up then answered from memory.
So each look ended as whole without a question, and the slot stayed retired until the laptop itself wrote. The directory's check of a colleague's slots had the same test.

**Fix.** Both go by `Directory.Exists`, which counts void cards, as a roll call's watch does.

**Test.** `TestASenderFindsHerLaptopAgainAfterItsEnrollerIsDisowned`.
