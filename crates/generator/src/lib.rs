//! The seeded synthetic fleet.
