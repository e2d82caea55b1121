//! A clock for unit tests, which moves only when it is slept on.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use retract_sync::Time;

use crate::{Clock, Task};

pub fn test_clock() -> Arc<dyn Clock> {
    Arc::new(TestClock(Mutex::default()))
}

struct TestClock(Mutex<Duration>);

impl Clock for TestClock {
    fn now(&self) -> Time {
        let steady_ms = self.elapsed().as_millis() as u64;
        Time { steady_ms, unix_ms: steady_ms }
    }

    fn elapsed(&self) -> Duration {
        *self.0.lock().unwrap()
    }

    fn sleep_until(&self, elapsed: Duration) -> Task {
        *self.0.lock().unwrap() = elapsed.max(self.elapsed());
        Box::pin(async {})
    }
}
