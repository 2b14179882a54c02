"""The load's rig. Each module adds requests and faults to the one before: run, recovering, repeating and camping."""
