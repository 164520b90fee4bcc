# Edits in place

Files are compared by samples. An operator who redacted an address in the middle of a live log kept seeing it in `values` and in counts,
because one appended line makes an overwrite look like an append. No metadata tells the two apart, so the bytes must be read again.

| Option | Why not, or why |
| --- | --- |
| Sample more marks | A redaction of 20 bytes in 1 GB escapes any sample |
| inotify or fanotify | Neither gives the offset of a write |
| Index a file again whenever it stops growing | Parsing costs several times a checksum, and a quiet log stops after every line |
| A hash per block | Finds the block, but the segment is rebuilt as a whole anyway |
| A CRC-32 per extent, compared in the background | Built. CRCs combine, so a merge reads no log |

The first design had one budget, of which growing files got the overflow. A few logs that write every few seconds would keep it from ever being
full, so each kind has its own. The versions that were checked are stored, since a restart would otherwise read a week of logs again.
Plain files are compared by `ctime`, which `touch -r` cannot restore. Archives are not, because every rotation renames all of them.

An edit in the second before a checked file is compressed is missed: the archive takes over the plain file's verdict.
