//! The tags of the types that other crates define. Those crates know nothing of the wire: a field may be renamed or
//! moved there without changing a message, and a new one does not compile until it has a tag here.

mod calls;
mod causes;
mod join;
mod requests;
mod resolution;
mod results;
mod standard;
