"""The checker of `load-mixed`. It was written by someone who knew only the manual, and shares no rule with the other checkers."""
