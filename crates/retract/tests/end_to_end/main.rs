//! Tests of the built binary, on real processes, sockets and folders. None needs root.

mod cases;
mod cluster;
mod commands;
mod crashes;
mod operating;
mod relay;
mod startup;
