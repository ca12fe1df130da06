package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"sparsemerge/internal/format/protocol"
)

// SendServerRequest sends one request from a server to another, and returns the response if its status is 200. The caller
// closes its body.
func SendServerRequest(ctx context.Context, client *http.Client, method, address, target string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+target, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maximumRefusalSize)) // The status is the error; the message only adds detail.
	if refusal := new(protocol.Refusal); json.Unmarshal(message, refusal) == nil && refusal.Code != "" {
		return nil, refusal
	}
	return nil, fmt.Errorf("%s replied with status %d: %.200q", address, response.StatusCode, message)
}

// ReadFromServer is SendServerRequest for a response that must declare at most maximumSize bytes.
func ReadFromServer(ctx context.Context, client *http.Client, method, address, target string, body io.Reader, maximumSize int) ([]byte, error) {
	response, err := SendServerRequest(ctx, client, method, address, target, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.ContentLength < 0 || response.ContentLength > int64(maximumSize) {
		return nil, fmt.Errorf("the response has Content-Length %d, expected 0 to %d", response.ContentLength, maximumSize)
	}
	content := make([]byte, response.ContentLength)
	_, err = io.ReadFull(response.Body, content)
	return content, err
}

// CallServer is SendServerRequest for a route whose request and response are JSON.
func CallServer[Output any](ctx context.Context, client *http.Client, address string, route protocol.Route, input any) (output Output, err error) {
	content, err := json.Marshal(input)
	if err != nil {
		return output, err
	}
	response, err := SendServerRequest(ctx, client, route.GetMethod(), address, route.FormatPath(), bytes.NewReader(content))
	if err != nil {
		return output, err
	}
	defer response.Body.Close()
	// Reading to the end keeps the connection reusable.
	if content, err = io.ReadAll(io.LimitReader(response.Body, maximumMessageSize)); err == nil {
		err = json.Unmarshal(content, &output)
	}
	return output, err
}
