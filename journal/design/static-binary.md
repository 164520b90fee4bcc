# A static binary that loads nothing from the host

**Problem.** The packaged binary links glibc statically, but glibc's `getaddrinfo` opens each module that `/etc/nsswitch.conf` names with `dlopen`,
and the host's libc with it. With `resolve`, `myhostname` or `mdns4_minimal` there and another glibc release on the host, agent and client died of
SIGFPE as soon as a node's address was a host name. A probe module in a private mount namespace shows the load on any glibc.

| Option | Result |
| --- | --- |
| Build for musl | Not built. It needs a second Rust target and C toolchain, and replaces the `memcpy` and `memcmp` that scans were tuned with |
| Resolve names with a Rust DNS library | Not built. It adds a resolver with its own reading of `resolv.conf`, and leaves `getpwuid_r` to NSS |
| `__nss_configure_lookup` at the start, for `hosts` and `passwd` (chosen) | Two calls. `files` and `dns` are part of libc itself since glibc 2.34, so nothing is opened |

**Checks.** With a `hosts:` line that names all three modules and a mock DNS server in a private network namespace, a search through a host name
succeeds, and `strace` shows no shared object being opened. The probe module is loaded without the calls, and not with them.

**Cost.** `insitu --version` takes 1,635,058 instructions instead of 1,611,549. Nothing else in the binary differs. On 4 local nodes with 0.64 GB of logs, three
alternating runs on a shared machine at a load average of 30, CPU time in ms:

| | Indexing | Agents, per pattern query | CLI, per query |
| --- | --- | --- | --- |
| Without the calls | 3,950, 3,490, 2,530 | 34.5, 34.6, 34.3 | 22.2, 19.7, 18.6 |
| With them | 3,150, 2,520, 2,450 | 34.6, 32.9, 38.9 | 22.5, 18.5, 19.7 |

Names that only an NSS module knows, such as mDNS's `.local`, do not resolve. A binary from `cargo install` is linked dynamically, and uses the host's modules.

**Against a dynamic release build of the same commit.** On 4 local nodes with 0.63 GB of logs, three alternating runs on a shared machine, the agents' CPU time in ms:

| | Indexing | Per pattern query | Per raw regex |
| --- | --- | --- | --- |
| Dynamic | 2,440, 2,370, 2,300 | 24.3, 23.5, 23.9 | 205, 193, 205 |
| Static | 2,330, 2,340, 2,420 | 22.2, 23.4, 24.0 | 208, 200, 188 |
