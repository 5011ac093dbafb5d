"""What `validate` and `plan` say about a job before it runs."""
