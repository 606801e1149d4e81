//! Scenarios, link model, history, checkers and report.
