//! Tells which process has dialled a relay. All peers dial from one address, so only Linux can say.
//!
//! The kernel is asked for the one socket. Reading its whole table, `/proc/net/tcp`, takes seconds on a busy machine,
//! and a relay that waits for that looks to its peers like a cut line.

use std::path::PathBuf;

/// The dialling end of a connection on 127.0.0.1.
pub struct Dialler(PathBuf);

impl Dialler {
    /// See sock_diag(7).
    #[cfg(target_os = "linux")]
    pub fn between(from_port: u16, to_port: u16) -> Option<Self> {
        use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
        const BY_FAMILY: u16 = 20;
        const INODE_AT: usize = 84;
        let loopback = [[127, 0, 0, 1], [0; 4], [0; 4], [0; 4]].concat();
        let head = [&72u32.to_ne_bytes()[..], &BY_FAMILY.to_ne_bytes(), &1u16.to_ne_bytes(), &[0; 8]].concat();
        let tcp_over_ipv4_in_any_state = [2, 6, 0, 0, 0xff, 0xff, 0xff, 0xff];
        let ends = [&from_port.to_be_bytes()[..], &to_port.to_be_bytes(), &loopback, &loopback].concat();
        let any_interface_and_cookie = [[0; 4], [0xff; 4], [0xff; 4]].concat();
        let request = [&head[..], &tcp_over_ipv4_in_any_state, &ends, &any_interface_and_cookie].concat();
        let kernel = rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::DGRAM,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )
        .expect("the kernel has socket diagnostics");
        let mut reply = [0; 1_024];
        rustix::net::send(&kernel, &request, SendFlags::empty()).unwrap();
        rustix::net::recv(&kernel, &mut reply, RecvFlags::empty()).unwrap();
        let inode = u32::from_ne_bytes(*reply[INODE_AT..].first_chunk()?);
        (reply[4..6] == BY_FAMILY.to_ne_bytes()).then(|| Self(format!("socket:[{inode}]").into()))
    }

    /// So a split cuts every link.
    #[cfg(not(target_os = "linux"))]
    pub fn between(_: u16, _: u16) -> Option<Self> {
        None
    }

    pub fn is_one_of(&self, processes: &[u32]) -> bool {
        let files = processes.iter().flat_map(|process| std::fs::read_dir(format!("/proc/{process}/fd"))).flatten();
        files.flatten().any(|file| std::fs::read_link(file.path()).is_ok_and(|target| target == self.0))
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_connection_is_traced_to_its_process_and_no_other() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let dialler = Dialler::between(socket.local_addr().unwrap().port(), socket.peer_addr().unwrap().port()).unwrap();
    assert!(dialler.is_one_of(&[std::process::id()]) && !dialler.is_one_of(&[std::os::unix::process::parent_id()]));
}
