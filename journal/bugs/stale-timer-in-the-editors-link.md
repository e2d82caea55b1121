# The editor's link could throw a TypeError from an old timer

Reported as a lead, without a case. By reading, `awaitFrame` cannot fail while `clearTimeout` works. But the browser tests put Playwright's clock into a running page, and its `clearTimeout` ignores native timers.
A timer from before then fired after its answer had come. Its first half threw, and its second left a healthy peer. No user's browser is known to do this.

**Fix.** A timer acts only if its wait is still the present one. **Test.** "a timer that was not cleared" in `link.test.ts`, for both halves. **Cost.** None.
