"""The covariance method, for more channels than SOMP can list. See docs/covariance.md."""
