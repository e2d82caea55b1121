//! Keeps other threads from holding up the event loops. Only Linux sets all this for each thread.

#[cfg(not(target_os = "linux"))]
pub(crate) use self::elsewhere::*;
#[cfg(target_os = "linux")]
pub(crate) use self::linux::*;

/// For work in the background, so that on one core the event loop runs first.
pub(crate) fn yield_to_typing() {
    take_short_slices(10);
}

/// The lowest priority, which gets about a seventieth of a core that an event loop wants. The system's idle class would get
/// less still, but could then hold the allocator's locks for seconds.
pub(crate) fn yield_to_all() {
    take_short_slices(19);
}

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::LazyLock;

    use rustix::process::{Pid, getpriority_process, setpriority_process};
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    /// Those that the process may use. It is first read before any thread has a core of its own.
    static CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| sched_getaffinity(None).ok());

    /// Keeps the calling event loop on one core, if there are as many as lanes. Two loops then never wait for each other, and
    /// each keeps its caches. With cores to spare the system finds a free one.
    pub fn take_own_core(lane: usize, lanes: usize) {
        let Some(all) = CORES.filter(|all| lanes > 1 && all.count() as usize == lanes) else { return };
        if let Some(core) = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).nth(lane) {
            let mut own = CpuSet::new();
            own.set(core);
            sched_setaffinity(None, &own).ok();
        }
    }

    /// For each thread that an event loop starts, which would otherwise stay on that one's core.
    pub fn use_any_core() {
        CORES.inspect(|all| _ = sched_setaffinity(None, all));
    }

    pub fn this_thread() -> Pid {
        rustix::thread::gettid()
    }

    pub fn lower(thread: Pid, nicer: i32) {
        getpriority_process(Some(thread)).and_then(|nice| setpriority_process(Some(thread), nice + nicer)).ok();
    }

    /// A thread that has the core keeps it for a slice of some milliseconds. This asks for the shortest slice, which kernels
    /// before 6.12 ignore, on any core, and lowers the thread's priority by `nicer`.
    pub fn take_short_slices(nicer: i32) {
        use_any_core();
        if let Ok(sched_nice) = rustix::process::nice(nicer) {
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_policy: libc::SCHED_OTHER as u32,
                sched_flags: 0,
                sched_nice,
                sched_priority: 0,
                sched_runtime: 100_000,
                sched_deadline: 0,
                sched_period: 0,
            };
            #[allow(unsafe_code)]
            // SAFETY: The call only reads the attributes, which state their own size and outlive it.
            unsafe {
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod elsewhere {
    pub fn take_own_core(_lane: usize, _lanes: usize) {}

    pub fn use_any_core() {}

    pub fn this_thread() -> u32 {
        0
    }

    pub fn lower(_thread: u32, _nicer: i32) {}

    pub fn take_short_slices(_nicer: i32) {}
}
