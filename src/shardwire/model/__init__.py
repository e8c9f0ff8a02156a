"""The data model: schemas, row locations, selections of rows and columns, and traffic counts."""
