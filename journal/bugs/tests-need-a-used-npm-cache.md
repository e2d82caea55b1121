# The tests failed on a fresh machine (checks-1)

Fixed. The tester of the project's own checks found it.

**How it showed.** "The packed package type-checks and runs the README" failed with `ENOTCACHED` for `undici`, unless a plain `npm install` had once run on that machine.

**Cause.** The test installed the packed client with `--offline`. `npm ci` caches archives, but not the lists of versions that an install without a lock file needs.

**Fix.** The test installs as a user does, with `--prefer-offline`. No other step of `./test` or `.ci/run` forbids the network.

**Test.** That test, with `npm_config_cache` naming an empty folder: it fails before the fix and passes after it.

**Cost.** One request to the registry.
