//! Files that the tests make, read, edited, written and brought back.

mod bad_input;
mod build;
mod constructs;
mod drafting;
mod generate;
mod leaks;
mod markdown;
mod numbers;
mod reading;
mod replies;
mod seeded;
mod templates;
mod writing;
