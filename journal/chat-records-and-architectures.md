# Whole records, and adapters that load

**Problem.** Three lists of allowed things were each too short. The parser kept four fields of a message, so reasoning and tools vanished.
Every subclass of `Linear` counted as a linear layer, and `AutoModelForCausalLM` chose the class. None of these failures gave a warning.

## Conversations

| Question | Options | Choice |
| --- | --- | --- |
| Which fields reach the template | A longer list; all | All. A variable is passed only if the template's text mentions it, so that metadata of another type, such as `"documents": ["a.pdf"]`, cannot make a record fail |
| What makes two records copies | The whole record; the messages, tools, documents and `chat_template_kwargs` | The latter. Otherwise a time stamp would make every copy a new contract |
| Where a response starts | The common prefix of the prompt and the finished conversation; the text after a marker in the previous message | The prefix if the prompt is one, and otherwise the marker. Mistral moves the system message to the last question, so the prefix ended before the question |
| A generation prompt that the finished turn lacks | Keep it; drop it | Keep it, as at inference, unless it ends with an opening tag: after `<think>`, the rendered response would never close the block |
| Tool-call arguments | As stored; always an object | An object, as inference servers pass it, and a string only after a `TypeError` of the template |

The tests' templates imitate published rules. No published template other than SmolLM2's was run.

## Architectures

A sweep shrank the default configuration of each causal and image-text architecture of transformers 5.27, created the default adapter, took two steps,
and compared the logits after `PeftModel.from_pretrained` into the checkpoint's class and after a merge. 97 architectures could not be shrunk, or were encoder-decoders. Of the other 197:

| Outcome | Count | Consequence |
| --- | --- | --- |
| Within 2% of the adapter's effect | 192 | |
| Timeout on a busy machine | 3 | One was repeated and passed, but PEFT skipped its shared experts |
| PEFT skipped every tensor, with only a warning | 1 | PEFT applies a checkpoint's renamings to adapters too, and some are not idempotent. Creation now reloads the adapter's own tensors, and omits or refuses such layers |
| A classifier in the list of generators | 1 | Refused with a clear error |

The class is recorded in `auto_mapping`, which PEFT already has. Always loading the checkpoint's class was simpler, but would have made the stored adapters
of multimodal checkpoints unusable. The cost: `AutoPeftModelForCausalLM` cannot load a new adapter of such a checkpoint.

## Memory

The estimate of a pass counted the tensors saved for the backward pass, which the logits are not. With 262,144 tokens they are nearly all of it.
With them the peak is 1,809 MiB under a limit of 2,353 MiB, which it exceeded before. The logits of one sequence must still fit.
