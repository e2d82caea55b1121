//! How much memory this process may take.

use std::fs::read_to_string;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// The least that the machine, its control groups and its own limits allow. Zero where the system does not say.
pub fn memory_bytes() -> usize {
    let own = [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current);
    let read = |path: &Path| read_to_string(path).ok();
    own.fold(of_system(read), u64::min).try_into().unwrap_or(usize::MAX)
}

fn of_system(read: impl Fn(&Path) -> Option<String>) -> u64 {
    let [info, groups] = ["/proc/meminfo", "/proc/self/cgroup"].map(|path| read(path.as_ref()).unwrap_or_default());
    let kib = info.lines().find_map(|line| line.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok());
    let own = groups.lines().filter_map(|line| Some(Path::new(line.split_once(":/")?.1)));
    let files = own.flat_map(Path::ancestors).flat_map(|group| {
        let root = Path::new("/sys/fs/cgroup");
        [root.join(group).join("memory.max"), root.join("memory").join(group).join("memory.limit_in_bytes")]
    });
    files.filter_map(|file| read(&file)?.trim().parse().ok()).fold(kib.unwrap_or(0) << 10, u64::min)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_tightest_group_above_the_process_counts() {
        let files = [
            ("/proc/meminfo", "MemTotal:       64 kB\n"),
            ("/proc/self/cgroup", "0::/firm/retract\n"),
            ("/sys/fs/cgroup/firm/retract/memory.max", "max\n"),
            ("/sys/fs/cgroup/firm/memory.max", "4096\n"),
            ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "2048\n"),
        ];
        let with = |count| {
            super::of_system(|path| Some(files.iter().take(count).find(|it| path.as_os_str() == it.0)?.1.into()))
        };
        assert_eq!([0, 3, 4, 5].map(with), [0, 65_536, 4_096, 2_048]);
    }
}
