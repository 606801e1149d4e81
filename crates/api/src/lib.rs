//! Types and client of the HTTPS API.
