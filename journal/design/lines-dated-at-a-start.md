# Lines that are dated at a request's start (bugs 1734, 1735, 1941)

**Problem.** Envoy, HAProxy and Apache write a line at a request's end, with the time of its start. `retries then 502` found nothing, and the reverse was `certain`.

| Option | Result |
| --- | --- |
| Date the event at the end | Exact, but the result's time would differ from the line's text, and a window that is pasted from the line would miss it |
| The exact duration in each tuple | The index has none, so each step on an access log would read its lines |
| Bounds from the timestamp to the end, as for a line without a timestamp | No order with the request's own events is ever certain |
| **The duration's class in the event's resolution** | Chosen. Shapes, tuples and lines already carry the resolution. Four classes for each doubling bound the end to a quarter of the duration |

Only the last was built.

**Apache's layout** is also that of gunicorn and Tomcat, which date the end. Such a line has both readings, unless its duration has nginx's three decimals. The join has only the events of its
steps, so it cannot choose, and the match is `possible`. A timeline takes the reading that gives the shorter trace.

**Containers.** The runtime's time is the request's end, unless the writer buffers. A line of Envoy or nginx shows when its request ended, so it takes that time if the runtime's is over 10 ms later. Envoy's line first took its own timestamp, the start, which put a long timeout outside a short window.
Always taking it would cost each unbuffered line its exact end.

**Older releases.** The bits lie above a tuple's steps, and after an outline's frame, where 0.4.0 ignores them.

**Left.** A line of Apache without a duration (2241): only the disorder of its file could show its writer. Other buffering loggers in a container (2242): their own time would have to be parsed
in each line, and may be a payload's.
