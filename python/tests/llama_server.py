"""Writes a tiny base model as GGUF, and runs it in llama.cpp."""

import contextlib
import http.client
import json
import socket
import subprocess
import time

import gguf
import torch
from transformers.pytorch_utils import Conv1D

from sparsemerge.serving.gguf_adapter import ARCHITECTURES, reorder_rows


def write_base_model(model, path):
    config = model.config
    architecture = ARCHITECTURES[config.model_type]
    head_size = getattr(config, "head_dim", None) or config.hidden_size // config.num_attention_heads
    writer = gguf.GGUFWriter(path, gguf.MODEL_ARCH_NAMES[architecture])
    writer.add_tokenizer_model("llama")
    writer.add_token_list([f"<0x{index:02X}>" if index < 256 else f"t{index}" for index in range(config.vocab_size)])
    writer.add_context_length(128)
    writer.add_embedding_length(config.hidden_size)
    writer.add_block_count(config.num_hidden_layers)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_head_count(config.num_attention_heads)
    is_grouped = config.model_type not in ("gpt2", "gpt_neox")
    writer.add_head_count_kv(config.num_key_value_heads if is_grouped else config.num_attention_heads)
    writer.add_key_length(head_size)
    writer.add_value_length(head_size)
    writer.add_layer_norm_eps(1e-5)
    writer.add_layer_norm_rms_eps(getattr(config, "rms_norm_eps", 1e-5))
    writer.add_rope_dimension_count(head_size // 4 if config.model_type == "gpt_neox" else head_size)
    writer.add_parallel_residual(True)
    if config.model_type == "gemma2":
        writer.add_attn_logit_softcapping(config.attn_logit_softcapping)
        writer.add_final_logit_softcapping(config.final_logit_softcapping)
    names = gguf.get_tensor_name_map(architecture, config.num_hidden_layers)
    for key, tensor in model.named_parameters():
        layer_name, _, kind = key.rpartition(".")
        name = names.get_name(layer_name)
        if isinstance(model.get_submodule(layer_name), Conv1D):
            tensor = tensor.t()
        if config.model_type == "gemma2" and name.endswith("norm"):
            tensor = tensor + 1
        writer.add_tensor(f"{name}.{kind}", reorder_rows(config, name, tensor).detach().contiguous().numpy())
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def request_completion(socket_path, body):
    connection = http.client.HTTPConnection("localhost")
    with contextlib.closing(connection), socket.socket(socket.AF_UNIX) as connection.sock:
        connection.sock.connect(str(socket_path))
        connection.request("POST", "/completion", json.dumps(body))
        return json.load(connection.getresponse())


def compute_log_probabilities(program, model_path, adapter_path, tokens, vocabulary_size):
    """Returns llama.cpp's distribution of the token after `tokens`."""
    socket_path = model_path.with_name("llama.sock")
    flags = f"--threads 1 --parallel 1 --flash-attn off --cache-type-k f32 --cache-type-v f32 --host {socket_path.name}"
    command = [program, "--model", model_path, "--lora", adapter_path, *flags.split()]
    body = {"prompt": tokens, "n_predict": 1, "n_probs": vocabulary_size, "logit_bias": [[300, 100]]}
    with contextlib.chdir(socket_path.parent), subprocess.Popen(command) as server:
        try:
            answer, deadline = {}, time.monotonic() + 120
            while "completion_probabilities" not in answer:
                assert server.poll() is None and time.monotonic() < deadline, answer
                with contextlib.suppress(FileNotFoundError, ConnectionError):
                    answer = request_completion(socket_path.name, body)
                time.sleep(0.05)
        finally:
            server.kill()
    values = {item["id"]: item["logprob"] for item in answer["completion_probabilities"][0]["top_logprobs"]}
    return torch.tensor([values[index] for index in range(vocabulary_size)])
