"""The load's checker. Each module adds promises to the one before: promises, causes, repeats and camps. Module plant tests them."""
