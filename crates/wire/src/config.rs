//! Reading the TOML files that people edit.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: String,
}

impl FileError {
    pub fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// An error names the file, the line and the cause. It never quotes the line, which may hold a key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = std::fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    toml::from_str(&text).map_err(|error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        let line = 1 + before.iter().filter(|&&byte| byte == b'\n').count();
        FileError::new(path, format!("line {line}: {}", error.message()))
    })
}

/// Makes each relative path of the file at `path` count from that file's folder.
pub fn anchor_paths<'a>(path: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for relative in paths {
        *relative = path.with_file_name("").join(&relative);
    }
}
