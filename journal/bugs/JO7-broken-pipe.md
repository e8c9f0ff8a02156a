# JO7: A read once failed with a broken pipe (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** One read failed after 20 s, without a fault.
- **Cause:** Unknown. One suspected cause needs OpenSSL 3.4.
- **Fix:** None yet.
- **Failed attempts:** Not reproduced with OpenSSL 3.0.19.
- **Test:** None.
- **Cost:** None.
