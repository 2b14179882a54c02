"""The load's checker. Each module adds promises to the one before: promises, causes, repeats, erasing and camps. Module plant tests them."""
