# The long tail: why a busy cluster tipped over

The figures follow.
