# Drawing appeals ahead

## The problem

Nine in ten of the slowest 1% at the peak have an appeal on their path, their own or one ahead of them on their policy. An appeal took four trips through the log, one after another:
to be filed, for the seal of that block, for commitments and for reveals. Its seats could not even begin to read until the second was over.

## What we chose

An appeal is drawn from the seal of the block that ended the stage before it. That seal exists already, since a window cannot close without it. The seats are called in the block that files the appeal,
and they begin to read as soon as they see it flooded, or proposed. [PROTOCOL.md](../docs/PROTOCOL.md#appeals-are-drawn-ahead) has the rules.
