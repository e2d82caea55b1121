//! How much memory this process may take.

use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};
use sysinfo::{CpuRefreshKind, MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// Documents get this much even of a machine with little memory for each core, unless that is over a quarter of all.
const LEAST_BUDGET_BYTES: usize = 512 << 20;

static MACHINE: LazyLock<Machine> = LazyLock::new(Machine::read);

/// Zero stands for what the system does not say.
#[derive(Default)]
struct Machine {
    cores: usize,
    bytes: usize,
    /// The tightest limit of the control groups that the process is in.
    group_bytes: usize,
}

impl Machine {
    fn read() -> Self {
        let Ok(mut system) = System::new() else { return Self::default() };
        let own = sysinfo::Pid::from_u32(std::process::id());
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        system.refresh_cpu_list(CpuRefreshKind::nothing());
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
        let (bytes, group) = (system.total_memory(), system.process(own).and_then(sysinfo::Process::cgroup_limits));
        let group_bytes = to_size(group.map_or(bytes, |it| it.total_memory));
        Self { cores: system.cpus().len(), bytes: to_size(bytes), group_bytes }
    }

    /// The rest is for work on copies, the search index, connections and the system's cache. A peer that uses only some of
    /// the cores may have others beside it. Under a limit, whose breach ends the process, documents get a quarter at most.
    fn budget_bytes(&self, cores: usize, allowed_bytes: usize) -> usize {
        let share = (self.bytes / self.cores.max(1)).saturating_mul(cores).min(allowed_bytes);
        let most = if allowed_bytes < self.bytes { allowed_bytes / 4 } else { usize::MAX };
        (share / 3).min(most).max(if allowed_bytes == 0 {
            LEAST_BUDGET_BYTES
        } else {
            LEAST_BUDGET_BYTES.min(allowed_bytes / 4)
        })
    }
}

fn to_size(bytes: u64) -> usize {
    bytes.try_into().unwrap_or(usize::MAX)
}

/// The least that the machine, its control groups and its own limits allow. Zero where the system does not say.
pub fn memory_bytes() -> usize {
    let own = [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current);
    own.map(to_size).fold(MACHINE.group_bytes, usize::min)
}

/// What the documents in memory may take on a peer with so many lanes, unless its operator says otherwise.
pub fn usual_memory_budget(cores: usize) -> usize {
    MACHINE.budget_bytes(cores, memory_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn documents_get_a_third_of_the_peers_share_of_the_machine() {
        let mib = |machine_cores, machine_gib: usize, cores, allowed_gib: usize| {
            let machine = Machine { cores: machine_cores, bytes: machine_gib << 30, group_bytes: 0 };
            machine.budget_bytes(cores, allowed_gib << 30) >> 20
        };
        assert_eq!(mib(6, 24, 6, 24), 8_192, "a server of its own");
        assert_eq!(mib(8, 24, 1, 24), 1_024, "one of several");
        assert_eq!(mib(64, 256, 6, 12), 3_072, "a container");
        assert_eq!(mib(32, 128, 1, 2), 512, "a tight limit");
        assert_eq!([mib(16, 8, 1, 8), mib(1, 1, 1, 1), mib(0, 0, 1, 0)], [512, 341, 512]);
    }

    #[test]
    fn the_system_tells_of_its_memory_and_cores() {
        assert!(MACHINE.cores > 0 && (1..=MACHINE.bytes).contains(&memory_bytes()));
    }
}
