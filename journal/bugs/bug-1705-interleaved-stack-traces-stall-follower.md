# Interleaved stack traces silenced a follower

- **Found by** the independent test of sources, run by a model.
- **Symptom.** After 30,000 entries of four services, a follower printed nothing for over a minute, and a search of 1,000 events took 37 s.
- **Cause.** Overlapping events share one frame of up to 16 MiB. The first guess was that each task parsed it again, but tasks already keep such a frame together. Each event's size was
  estimated at the whole frame, so a page held one event, and each page parsed the frame.
- **Fix.** A scan knows each event's length. Where the index does not, a search divides the frame's length among its events. The first alone let the follower finish in 3 s and left the search at 19 s. With both, that takes 0.5 s.
- **Cost.** A page may exceed its size by a part of such a frame.
- **Test.** `events_of_one_long_frame_do_not_fill_a_page_each` in crates/storage/tests/store/long_lines.rs.
