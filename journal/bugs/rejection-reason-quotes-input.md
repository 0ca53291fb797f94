# A rejection reason could quote the record

**Found by.** The developers (models).

**How it showed.** The status showed every reader the first 200 characters of a function's exception, such as the text that `Long.parseLong`
had refused.

**Cause.** `UserOperator` put the exception's message into the reason.

**Fix.** The reason names only the class. Braid's own checks of a result keep their messages, which quote no value.

**Test.** `UserFunctionTest.exceptionOnOneRecordRejectsIt`.

**Cost.** The author of a function must fetch the record at the reported offset to see the message.
