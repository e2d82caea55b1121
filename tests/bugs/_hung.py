"""A disk that stops answering: every read, write and fsync of the store waits while the file `FLAG` exists."""

from pathlib import Path

from _faults import preload
from _peers import TMP

FLAG = Path(TMP, "hang")
ENV = preload(f"""
static void hang() {{ while (!access("{FLAG}", F_OK)) usleep(20000); }}
int fsync(int fd) {{ hang(); return syscall(SYS_fsync, fd); }}
int fdatasync(int fd) {{ hang(); return syscall(SYS_fdatasync, fd); }}
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {{ hang(); return syscall(SYS_pread64, fd, b, n, at); }}
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {{ hang(); return syscall(SYS_pwrite64, fd, b, n, at); }}
""")
